//! The OpenAPI description. A route is added to the router and to the description in one call, and
//! the schemas come from the types that its handler reads and writes.
//!
//! Tested by `every_route_is_described`, and end to end by holding real answers against it.

mod operation;

use axum::{
    Router,
    handler::Handler,
    routing::{MethodFilter, get, on},
};
use bytes::Bytes;
use http::{Method, header::CONTENT_TYPE};
use serde_json::{Value, json};

pub use self::operation::Operation;
use self::operation::Schemas;
use crate::{Node, access::policy, progressive};

const PATH: &str = "/api/v1/openapi.json";

/// Written next to the handler that it describes.
pub type About = fn(&mut Operation);

#[derive(Default)]
pub struct DescribedRouter {
    router: Router<Node>,
    paths: Value,
    schemas: Schemas,
}

impl DescribedRouter {
    pub fn get<T: 'static>(self, path: &str, handler: impl Handler<T, Node>, about: About) -> Self {
        self.route(Method::GET, path, handler, about)
    }

    pub fn post<T: 'static>(
        self,
        path: &str,
        handler: impl Handler<T, Node>,
        about: About,
    ) -> Self {
        self.route(Method::POST, path, handler, about)
    }

    pub fn put<T: 'static>(self, path: &str, handler: impl Handler<T, Node>, about: About) -> Self {
        self.route(Method::PUT, path, handler, about)
    }

    /// The routes, and one more that serves their description.
    pub fn finish(mut self) -> Router<Node> {
        self.describe(&Method::GET, PATH, |it| {
            it.summary("This description")
                .gives::<serde_json::Map<String, Value>>();
        });
        let bearer = json!({ "type": "http", "scheme": "bearer", "description": "Only for a node that has --keys." });
        let document = json!({
            "openapi": "3.1.0",
            "info": { "title": "Stratum", "version": env!("CARGO_PKG_VERSION") },
            "paths": self.paths,
            "components": { "schemas": self.schemas.into_named(), "securitySchemes": { "key": bearer } },
        });
        let document = Bytes::from(format!("{document:#}\n"));
        self.router.route(
            PATH,
            get(async || ([(CONTENT_TYPE, "application/json")], document)),
        )
    }

    fn route<T: 'static>(
        mut self,
        method: Method,
        path: &str,
        handler: impl Handler<T, Node>,
        about: About,
    ) -> Self {
        self.describe(&method, path, about);
        let method = MethodFilter::try_from(method).expect("it is GET, POST or PUT");
        Self {
            router: self.router.route(path, on(method, handler)),
            ..self
        }
    }

    fn describe(&mut self, method: &Method, path: &str, about: About) {
        let name = method.as_str().to_lowercase();
        let words = path
            .split(|letter: char| !letter.is_alphanumeric())
            .filter(|word| !["", "api"].contains(word));
        let id = words.fold(name.clone(), |id, word| id + "_" + word);
        let mut operation = Operation::new(id, &mut self.schemas);
        about(&mut operation);
        if progressive::is_offered(path) {
            operation.or_gives_lines();
        }
        self.paths[path][name] = operation.finish(policy::need(method, path).scopes());
    }
}
