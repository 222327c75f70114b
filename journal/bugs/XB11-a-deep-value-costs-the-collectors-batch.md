# XB11: One deep value in protobuf costs the Collector's whole batch

- **State:** open
- **Test:** none

Found by independent testing. One body of 36 nested objects cost 100 logs. The Collector's decoder refuses the request before any processor runs, so no setting of ours can cure it. A node takes the same request. The manual states it.
