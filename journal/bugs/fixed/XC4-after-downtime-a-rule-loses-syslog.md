# XC4: After five minutes of downtime, a rule loses the syslog of a device with a wrong clock

- **State:** fixed
- **Test:** that of XC3

Found by independent testing. Messages from a clock that was 60 days behind were stored under that time, where a rule hid them. They should get their time of arrival.

**Cause and fix.** Those of [XC3](XC3-after-downtime-a-rule-swallows-records.md): the syslog input asks the same rules.
