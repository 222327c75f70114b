//! What there is to say of one route.

use schemars::{JsonSchema, SchemaGenerator, generate::SchemaSettings};
use serde_json::{Map, Value, json};

use crate::{access::Scope, access::policy::PROGRESSIVE_MEDIA_TYPE, failure::FailureBody};

const JSON: &str = "application/json";

/// A field may be optional in a request and certain in a reply, so each has its generator.
pub(super) struct Schemas {
    requests: SchemaGenerator,
    replies: SchemaGenerator,
}

impl Default for Schemas {
    fn default() -> Self {
        let settings = SchemaSettings::draft2020_12()
            .with(|it| it.definitions_path = "/components/schemas".into());
        let requests = settings
            .clone()
            .for_deserialize()
            .with(|it| it.inline_subschemas = true);
        Self {
            requests: requests.into(),
            replies: settings.for_serialize().into(),
        }
    }
}

impl Schemas {
    pub fn into_named(mut self) -> Map<String, Value> {
        self.replies.take_definitions(true)
    }
}

pub struct Operation<'s> {
    json: Value,
    schemas: &'s mut Schemas,
}

impl<'s> Operation<'s> {
    pub(super) fn new(id: String, schemas: &'s mut Schemas) -> Self {
        let mut operation = Self {
            json: json!({ "operationId": id, "parameters": [] }),
            schemas,
        };
        operation.fails_with::<FailureBody>();
        operation
    }

    /// One of `scopes` is enough, and none means that no key is needed.
    pub(super) fn finish(mut self, scopes: &[Scope]) -> Value {
        self.json["security"] = scopes
            .iter()
            .map(|scope| json!({ "key": [scope.to_string()] }))
            .collect();
        self.json
    }

    pub fn summary(&mut self, text: &str) -> &mut Self {
        self.json["summary"] = text.into();
        self
    }

    /// In place of the one that its path gives, if another route has that.
    pub fn id(&mut self, id: &str) -> &mut Self {
        self.json["operationId"] = id.into();
        self
    }

    pub fn in_path(&mut self, name: &str, example: &str, text: &str) -> &mut Self {
        self.parameter::<String>(
            json!({ "name": name, "in": "path", "required": true, "example": example }),
            text,
        )
    }

    pub fn required(&mut self, name: &str, example: &str, text: &str) -> &mut Self {
        self.parameter::<String>(
            json!({ "name": name, "in": "query", "required": true, "example": example }),
            text,
        )
    }

    pub fn optional<T: JsonSchema>(&mut self, name: &str, text: &str) -> &mut Self {
        self.parameter::<T>(json!({ "name": name, "in": "query" }), text)
    }

    pub fn header(&mut self, name: &str, text: &str) -> &mut Self {
        self.parameter::<String>(json!({ "name": name, "in": "header" }), text)
    }

    pub fn takes<T: JsonSchema>(&mut self, example: Value) -> &mut Self {
        let content = json!({ JSON: { "schema": T::json_schema(&mut self.schemas.requests), "example": example } });
        self.json["requestBody"] = json!({ "required": true, "content": content });
        self
    }

    pub fn takes_text(&mut self, media_type: &str, example: &str) -> &mut Self {
        let content = json!({ media_type: { "schema": { "type": "string" }, "example": example } });
        self.json["requestBody"] = json!({ "required": true, "content": content });
        self
    }

    pub fn gives_nothing(&mut self) -> &mut Self {
        self.json["responses"]["204"] = json!({ "description": "Done." });
        self
    }

    pub fn redirects(&mut self) -> &mut Self {
        self.json["responses"]["303"] = json!({ "description": "The browser is sent on." });
        self
    }

    pub fn gives<T: JsonSchema>(&mut self) -> &mut Self {
        let content = json!({ JSON: { "schema": T::json_schema(&mut self.schemas.replies) } });
        self.json["responses"]["200"] = json!({ "description": "Done.", "content": content });
        self
    }

    pub fn gives_text(&mut self) -> &mut Self {
        let content = json!({ "text/plain": { "schema": { "type": "string" } } });
        self.json["responses"]["200"] = json!({ "description": "Done.", "content": content });
        self
    }

    /// Says that the reply may also be lines, each of what it [`Self::gives`].
    pub(super) fn or_gives_lines(&mut self) {
        let reply = &mut self.json["responses"]["200"];
        reply["content"][PROGRESSIVE_MEDIA_TYPE] = json!({});
        reply["description"] =
            "Done. In lines, each is the answer so far, and the last is exact or a failure.".into();
    }

    /// Follows [`Self::gives`].
    pub fn gives_header<T: JsonSchema>(&mut self, name: &str, text: &str) -> &mut Self {
        let header =
            json!({ "description": text, "schema": T::json_schema(&mut self.schemas.replies) });
        self.json["responses"]["200"]["headers"][name] = header;
        self
    }

    /// In place of the usual body.
    pub fn fails_with<T: JsonSchema>(&mut self) -> &mut Self {
        let text = "400: the request is wrong. 401, 403: so is its key. 404: there is no such trace. 410: the snapshot \
                    has expired. 413, 415: the export is too large, or in an unknown form. 429: overload. 503: an \
                    outage, or for an export also overload. 504: the deadline has passed. A failure with `Retry-After` may be tried again, on any node.";
        let content = json!({ JSON: { "schema": self.schemas.replies.subschema_for::<T>() } });
        self.json["responses"]["default"] = json!({ "description": text, "content": content });
        self
    }

    /// Says that the request, and with it every reply, may be in another form than JSON. It comes
    /// last.
    pub fn or_as(&mut self, media_type: &str) -> &mut Self {
        for message in ["/requestBody", "/responses/200", "/responses/default"] {
            self.json
                .pointer_mut(message)
                .expect("it is described already")["content"][media_type] = json!({});
        }
        self
    }

    fn parameter<T: JsonSchema>(&mut self, mut parameter: Value, text: &str) -> &mut Self {
        parameter["description"] = text.into();
        parameter["schema"] = T::json_schema(&mut self.schemas.requests).into();
        self.json["parameters"]
            .as_array_mut()
            .expect("it began as one")
            .push(parameter);
        self
    }
}
