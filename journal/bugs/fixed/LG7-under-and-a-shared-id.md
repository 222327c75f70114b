# LG7: `under:` misreads a client and a server span with one id

- **State:** fixed
- **Test:** `search_relations::a_server_is_under_the_client_that_has_its_id_in_the_sql_too`

Independent testing found it. In a trace such as Zipkin's libraries send, `under:(name:call)` left out the server's span, and `under:(service:pay)` found the caller's log.

**Cause.** The walk knew a span only by its id.

**Fix.** It also reads each span's kind and service. A server is below the client that has its id. A log of that id is the client's if it has the client's service.
Where both sides are of one service, nothing tells their logs apart, and they count as the server's.

**Cost.** Two more columns are read for the shapes of the traces.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
