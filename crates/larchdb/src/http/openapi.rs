//! The OpenAPI description, made from the routes that the server dispatches on.

use serde_json::{Value, json};

use super::call::Call;
use super::problem::Outcome;
use super::query::{Kind, Parameter};
use super::reply::{self, JSON, JSON_LINES, OCTETS};
use super::routes::{Audience, Handler, ROUTES, Route};
use super::upload::Takes;

const COMPONENTS: &str = include_str!("components.json");

pub fn serve(_: &mut Call) -> Outcome {
    let mut paths = json!({});
    for route in ROUTES {
        paths[route.path][route.method.to_lowercase()] = operation(route);
    }
    let description = json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Larch",
            "version": env!("CARGO_PKG_VERSION"),
            "description": "A versioned, ordered key-value store. In an answer of type application/x-ndjson, \
                            each item is a line. A stream that fails is cut, never ended cleanly.",
        },
        "paths": paths,
        "components": serde_json::from_str::<Value>(COMPONENTS).expect("components.json is JSON"),
    });
    Ok(reply::whole(JSON, format!("{description:#}\n")))
}

fn component(kind: &str, name: &str) -> Value {
    json!({ "$ref": format!("#/components/{kind}/{name}") })
}

fn operation(route: &Route) -> Value {
    let mut parameters: Vec<_> = route.parameters().flat_map(spellings).collect();
    parameters.extend(route.is_conditional().then(|| component("parameters", "If-Match")));
    parameters.extend(
        (route.is_for_one_key() || may_be_known(route)).then(|| component("parameters", "If-None-Match")),
    );
    let mut operation = json!({
        "operationId": route.name,
        "summary": route.about,
        "parameters": parameters,
        "responses": responses(route),
        "security": match route.audience {
            Audience::Anyone => json!([]),
            Audience::Browsers => json!([{ "token": [] }, { "password": [] }]),
            Audience::Programs => json!([{ "token": [] }]),
        },
    });
    let bytes = json!({ "schema": { "type": "string", "format": "binary" } });
    match route.takes {
        Takes::Nothing => {}
        Takes::Value => operation["requestBody"] = json!({ "content": { OCTETS: bytes } }),
        Takes::Form => {
            let form = json!({ "application/x-www-form-urlencoded": { "schema": { "type": "object" } } });
            operation["requestBody"] =
                json!({ "description": "A form that the page has served", "content": form });
            operation["responses"]["303"] = json!({ "description": "The page that says what came of it" });
        }
        Takes::File => {
            operation["requestBody"] = json!({ "description": "A file", "content": { OCTETS: bytes } })
        }
    }
    operation
}

fn may_be_known(route: &Route) -> bool {
    route.method == "GET" && !route.outdates_its_tag()
}

fn spellings(parameter: &Parameter) -> Vec<Value> {
    let Parameter { name, kind, about } = *parameter;
    let spelling = |name: &str, about: &str, schema| json!({ "name": name, "in": "query", "description": about, "required": kind == Kind::RequiredText, "schema": schema });
    let schema = match kind {
        Kind::Bytes | Kind::Text | Kind::RequiredText => json!({ "type": "string" }),
        Kind::OneOf(words) => json!({ "type": "string", "enum": words }),
        Kind::Number => json!({ "type": "integer", "minimum": 0, "maximum": usize::MAX }),
        Kind::Flag => json!({ "type": "boolean" }),
    };
    let mut spellings = vec![spelling(name, about, schema)];
    if kind == Kind::Bytes {
        let about = format!("For bytes that are not text. Give this or {name}, not both");
        spellings.push(spelling(&format!("{name}_base64"), &about, component("schemas", "Base64")));
    }
    spellings
}

fn responses(route: &Route) -> Value {
    let content = match route.handler {
        _ if route.gives.contains('/') => json!({ route.gives: {} }),
        Handler::Lines(_) if route.name != "history" => {
            json!({ JSON_LINES: { "schema": { "type": "array", "items": component("schemas", route.gives) } } })
        }
        _ => json!({ JSON: { "schema": component("schemas", route.gives) } }),
    };
    let mut responses = json!({ "200": { "description": "Done", "content": content } });
    let mut failures = vec!["400"];
    if route.audience == Audience::Anyone {
        responses["503"] = json!({ "description": "Something is wrong", "content": content });
    } else {
        failures.extend(["401", "403", "404", "500", "503", "507"]);
    }
    if route.parameters().any(|it| matches!(it.name, "branch" | "at")) {
        let names = ["ETag", "Larch-Root", "Larch-Stamp", "Larch-Origin", "Larch-Partial"].into_iter();
        let reads_a_key = route.is_for_one_key() && route.method == "GET";
        let names = names.chain(["Larch-Conflict", "Larch-Provisional"].into_iter().filter(|_| reads_a_key));
        let names = names.chain(route.path.ends_with("/scan").then_some("Larch-Provisional"));
        let names =
            names.chain(["Larch-Provisional", "Larch-Scanned"].into_iter().filter(|_| route.name == "find"));
        responses["200"]["headers"] = names.map(|name| (name, component("headers", name))).collect();
    }
    if route.name == "attachment" {
        responses["206"] = json!({ "description": "The bytes that Range asked for", "content": content });
        failures.push("416");
    }
    failures.extend(matches!(route.name, "attachment" | "fetch_attachments").then_some("502"));
    if may_be_known(route) {
        responses["304"] = json!({ "description": "The answer is as If-None-Match says" });
    }
    let may_clash = route.parameters().any(|it| it.name == "resolve")
        || (route.method == "POST" && route.gives == "Named");
    failures.extend(may_clash.then_some("409"));
    failures
        .extend(route.parameters().any(|it| matches!(it.name, "branch" | "at" | "prefix")).then_some("421"));
    failures.extend((route.name == "watch").then_some("410"));
    failures.extend(route.is_conditional().then_some("412"));
    failures.extend((route.takes == Takes::Value).then_some("413"));
    failures.extend((route.takes != Takes::Nothing).then_some("415"));
    for status in failures {
        responses[status] = component("responses", status);
    }
    responses
}
