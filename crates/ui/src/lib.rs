//! Serves the web UI, whose source is in `web/`, from inside the binary.
//!
//! The files hold no data, so they need no key. The web UI asks for one when the API does.

use axum::{
    Router,
    response::{IntoResponse, Response},
    routing::get,
};
use http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};

type Files = &'static [(&'static str, &'static [u8])];

const BUILT: Files = include!(concat!(env!("OUT_DIR"), "/files.rs"));
const INDEX: &str = "index.html";
/// The paths that `web/src/url/route.ts` tells apart.
const VIEWS: [&str; 10] = [
    "/",
    "/logs",
    "/spans",
    "/services",
    "/sql",
    "/dashboards",
    "/alerts",
    "/storage",
    "/trace",
    "/trace/{id}",
];
const LEFT_OUT: &str = "Stratum is running, but was built without its web UI. Every API works.\n\
    To get the web UI, install Node.js 20.19 or newer, run `make build` and start the server again.\n";

/// Logs hold whatever an attacker sent. So nothing is inline, nothing comes from or goes to another
/// origin, and Trusted Types make the browser refuse every way of turning a string into markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

/// False if `make ui` had not run before the build, as with `cargo install`.
pub fn is_built() -> bool {
    BUILT.iter().any(|(name, _)| *name == INDEX)
}

pub fn routes() -> Router {
    routes_of(BUILT)
}

fn routes_of(files: Files) -> Router {
    let index = files.iter().copied().find(|(name, _)| *name == INDEX);
    let (name, bytes) = index.unwrap_or(("note.txt", LEFT_OUT.as_bytes()));
    let mut router = Router::new();
    for view in VIEWS {
        router = router.route(view, get(async move || respond(name, bytes, "no-cache")));
    }
    for &(name, bytes) in files.iter().filter(|(name, _)| *name != INDEX) {
        // Each name holds a hash of the content.
        let asset = async move || respond(name, bytes, "public, max-age=31536000, immutable");
        router = router.route(&format!("/assets/{name}"), get(asset));
    }
    router
}

fn respond(name: &str, bytes: &'static [u8], caching: &'static str) -> Response {
    let content_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/plain; charset=utf-8",
    };
    let headers = [
        (CONTENT_TYPE, content_type),
        (CACHE_CONTROL, caching),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
    ];
    (headers, bytes).into_response()
}

#[cfg(test)]
mod tests {
    use axum::body::{Body, to_bytes};
    use http::{Request, StatusCode};
    use tower::ServiceExt;

    use super::*;

    const PAGE: Files = &[("index.html", b"<html>"), ("app-1f.js", b"run()")];

    async fn fetch(files: Files, path: &str) -> Response {
        routes_of(files)
            .oneshot(Request::get(path).body(Body::empty()).unwrap())
            .await
            .unwrap()
    }

    async fn check(files: Files, path: &str, content_type: &str, caching: &str, body: &str) {
        let response = fetch(files, path).await;
        assert_eq!(response.status(), StatusCode::OK);
        assert!(
            response.headers()[CONTENT_TYPE]
                .to_str()
                .unwrap()
                .starts_with(content_type)
        );
        assert!(
            response.headers()[CACHE_CONTROL]
                .to_str()
                .unwrap()
                .ends_with(caching)
        );
        assert_eq!(response.headers()[CONTENT_SECURITY_POLICY], POLICY);
        assert_eq!(
            to_bytes(response.into_body(), usize::MAX).await.unwrap(),
            body
        );
    }

    #[tokio::test]
    async fn views_get_the_page_and_assets_their_bytes() {
        check(PAGE, "/", "text/html", "no-cache", "<html>").await;
        check(
            PAGE,
            "/trace/4bf9?span=1",
            "text/html",
            "no-cache",
            "<html>",
        )
        .await;
        check(
            PAGE,
            "/assets/app-1f.js",
            "text/javascript",
            "immutable",
            "run()",
        )
        .await;
        assert_eq!(
            fetch(PAGE, "/assets/app-00.js").await.status(),
            StatusCode::NOT_FOUND
        );
    }

    #[tokio::test]
    async fn a_server_built_without_the_page_says_so() {
        check(&[], "/", "text/plain", "no-cache", LEFT_OUT).await;
    }
}
