//! Names in a statement that has not been planned. Case and scope are ignored, which can only
//! confuse a name with more.

use std::collections::HashMap;

use datafusion::sql::sqlparser::ast::{ObjectName, Query};

pub(super) fn last_name(name: &ObjectName) -> String {
    name.0
        .last()
        .and_then(|part| part.as_ident())
        .map(|name| name.value.to_lowercase())
        .unwrap_or_default()
}

/// Tells a visit which queries define `WITH` tables. It knows them by their addresses.
#[derive(Default)]
pub(super) struct WithTables(HashMap<*const Query, String>);

impl WithTables {
    pub fn enter(&mut self, query: &Query) {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        self.0.extend(tables.map(|table| {
            (
                &raw const *table.query,
                table.alias.name.value.to_lowercase(),
            )
        }));
    }

    /// The table that `query` defines, if any.
    pub fn leave(&mut self, query: &Query) -> Option<String> {
        self.0.remove(&&raw const *query)
    }
}
