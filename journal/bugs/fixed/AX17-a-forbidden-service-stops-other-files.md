# AX17: One line of another service stops a limited follower's other files

- **State:** same as FW4
- **Test:** `cli::follow::refusals::a_line_of_a_forbidden_service_is_reported_and_holds_up_no_other`

Found a second time, by independent testing of keys. See [FW4](FW4-a-forbidden-service-stops-a-follower.md).

The test and the outside script fail with the command of 040acfe7, and pass now.
