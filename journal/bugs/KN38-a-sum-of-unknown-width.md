# KN38: A sum whose width cannot be traced divides as an integer

- **State:** partly fixed
- **Test:** `sql::scripts::quotients`, `search_corners::known_issue_a_sum_of_a_maps_bigints_divides_as_an_integer`

An independent reading of the journal and the manual listed it. Where the source of a `BIGINT` is unknown, its sum drops the fraction of a quotient, which PostgreSQL may keep.

**Fix.** The list of allowed functions was read for those that PostgreSQL has too, and that can pass on a `BIGINT`. Those that were not followed now are: appending to, joining, slicing, and removing from or replacing in a list, and `factorial`. So are sorting, reversing and the other functions that pick a list's items: on e4404e80 a sum over `array_sort` dropped its fraction.

**Left.** The default still holds for a map's value, for a struct's field, and after 1,000 steps of the search. Refusing those would refuse statements that are answered rightly, such as a sum of differences of dates.

The other new cases were not run against the earlier server.
