//! What a client can learn without SQL: the tables, and what kind of server this is.

use arrow::array::RecordBatch;
use arrow_flight::{
    error::Result,
    sql::{Command, SqlInfo, SqlSupportedTransaction, metadata::SqlInfoDataBuilder},
};
use stratum_model::Signal;
use stratum_query::table_schema;

use super::portable;

// Where DataFusion puts tables. Tools write these names into the SQL that they make.
const CATALOG: &str = "datafusion";
const SCHEMA: &str = "public";
const TABLE_TYPE: &str = "TABLE";

/// `None` if the command asks for something else.
pub fn answer(command: Command) -> Option<Result<RecordBatch>> {
    Some(match command {
        Command::CommandGetCatalogs(command) => {
            let mut catalogs = command.into_builder();
            catalogs.append(CATALOG);
            catalogs.build()
        }
        Command::CommandGetDbSchemas(command) => {
            let mut schemas = command.into_builder();
            schemas.append(CATALOG, SCHEMA);
            schemas.build()
        }
        Command::CommandGetTableTypes(command) => {
            let mut types = command.into_builder();
            types.append(TABLE_TYPE);
            types.build()
        }
        Command::CommandGetTables(command) => {
            let mut tables = command.into_builder();
            let appended = Signal::ALL.into_iter().try_for_each(|signal| {
                tables.append(
                    CATALOG,
                    SCHEMA,
                    signal.name(),
                    TABLE_TYPE,
                    &portable::schema(&table_schema(signal)),
                )
            });
            appended.and_then(|()| tables.build())
        }
        Command::CommandGetSqlInfo(command) => server()
            .build()
            .and_then(|info| command.into_builder(&info).build()),
        _ => return None,
    })
}

fn server() -> SqlInfoDataBuilder {
    let mut info = SqlInfoDataBuilder::new();
    info.append(SqlInfo::FlightSqlServerName, "Stratum");
    info.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    info.append(SqlInfo::FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
    info.append(SqlInfo::FlightSqlServerReadOnly, true);
    info.append(SqlInfo::FlightSqlServerSql, true);
    info.append(SqlInfo::FlightSqlServerSubstrait, false);
    info.append(
        SqlInfo::FlightSqlServerTransaction,
        SqlSupportedTransaction::None as i32,
    );
    info.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
    info
}
