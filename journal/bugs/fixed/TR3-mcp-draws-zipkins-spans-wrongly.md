# TR3: MCP gives a wrong tree where a client and a server span share an id

- **State:** fixed
- **Test:** `search_layers::a_client_and_a_server_span_with_one_id_are_one_call`

Found by independent testing. The server's own calls were listed as children of the client's span, and before their parent. Release 0.2 has it too.

**Cause.** MCP had its own copy of the order of a tree, and only that of `stratum trace` had learnt Zipkin's shared ids.

**Fix.** Both call `stratum_model::tree_order`.

The test fails against the server of 46e06746.
