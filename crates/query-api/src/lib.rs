//! The routes of searches, SQL, Arrow Flight and MCP.
// Proving that a search's future is `Send` takes about the default depth.
#![recursion_limit = "256"]

pub mod flight;
pub mod mcp;
pub mod search;
pub mod sql;
