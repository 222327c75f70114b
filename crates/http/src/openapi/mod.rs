//! The OpenAPI description. A route is added to the router, the policies and the description in
//! one call, and the schemas come from the types that its handler reads and writes.
//!
//! Tested by `every_route_is_described`, and end to end by holding real answers against it.

mod operation;

use axum::{
    Router,
    handler::Handler,
    routing::{MethodFilter, get, on, post},
};
use bytes::Bytes;
use http::{Method, header::CONTENT_TYPE};
use serde_json::{Value, json};

pub use self::operation::Operation;
use self::operation::Schemas;
use crate::{
    Node,
    access::{
        Scope,
        policy::{Delivery, Kind, Policies, Policy},
    },
};

const PATH: &str = "/api/v1/openapi.json";

/// Written next to the handler that it describes.
pub type About = fn(&mut Operation);

/// The routes so far. Those that are added next get the state `S`.
pub struct DescribedRouter<S = Node> {
    routes: Routes<S>,
    paths: Value,
    schemas: Schemas,
}

/// Handlers and their policies, without the layers that enforce those.
pub struct Routes<S> {
    pub http: Router<S>,
    pub grpc: Router<S>,
    pub policies: Policies,
}

impl Default for DescribedRouter {
    fn default() -> Self {
        Self {
            routes: Routes {
                http: Router::new(),
                grpc: Router::new(),
                policies: Policies::default(),
            },
            paths: Value::Null,
            schemas: Schemas::default(),
        }
    }
}

impl<S: Clone + Send + Sync + 'static> DescribedRouter<S> {
    /// Gives the routes so far their state, as [`Router::with_state`] does.
    pub fn with_state<Next>(self, state: S) -> DescribedRouter<Next> {
        let Routes {
            http,
            grpc,
            policies,
        } = self.routes;
        DescribedRouter {
            routes: Routes {
                http: http.with_state(state.clone()),
                grpc: grpc.with_state(state),
                policies,
            },
            paths: self.paths,
            schemas: self.schemas,
        }
    }

    /// Adds a route over HTTP.
    pub fn route<T: 'static>(
        mut self,
        method: Method,
        path: &str,
        policy: Policy,
        handler: impl Handler<T, S>,
        about: About,
    ) -> Self {
        let filter = MethodFilter::try_from(method.clone()).expect("it is a standard method");
        self.routes.http = self.routes.http.route(path, on(filter, handler));
        self.declare(method, path, policy, about);
        self
    }

    /// Adds a gRPC call, which its own protocol describes.
    pub fn grpc<T: 'static>(
        mut self,
        path: &str,
        policy: Policy,
        handler: impl Handler<T, S>,
    ) -> Self {
        self.routes.grpc = self.routes.grpc.route(path, post(handler));
        self.routes.policies.declare(Method::POST, path, policy);
        self
    }

    /// The routes, and one more that serves their description.
    pub fn finish(mut self) -> Routes<S> {
        let policy = Policy::json(Kind::Control(&[Scope::Read, Scope::Admin]));
        self.declare(Method::GET, PATH, policy, |it| {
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
        let describe = get(async || ([(CONTENT_TYPE, "application/json")], document));
        self.routes.http = self.routes.http.route(PATH, describe);
        self.routes
    }

    fn declare(&mut self, method: Method, path: &str, policy: Policy, about: About) {
        let name = method.as_str().to_lowercase();
        let words = path
            .split(|letter: char| !letter.is_alphanumeric())
            .filter(|word| !["", "api"].contains(word));
        let id = words.fold(name.clone(), |id, word| id + "_" + word);
        let mut operation = Operation::new(id, &mut self.schemas);
        about(&mut operation);
        if policy.kind == Kind::Query(Delivery::Progressive) {
            operation.or_gives_lines();
        }
        self.paths[path][name] = operation.finish(policy.kind.scopes());
        self.routes.policies.declare(method, path, policy);
    }
}
