//! The OpenAPI document, which is generated from the route table.

use std::sync::LazyLock;

use axum::Json;
use clonesafe_invoke::http::{Access, JSON_LINES};
use clonesafe_protocol::api::ErrorBody;
use schemars::SchemaGenerator;
use schemars::generate::SchemaSettings;
use serde_json::{Value, json};

use super::route::{Content, JSON, Logging, Route};
use super::routes::list_routes;

static DOCUMENT: LazyLock<Value> = LazyLock::new(build_document);

pub(super) async fn get_openapi_document() -> Json<&'static Value> {
    Json(&DOCUMENT)
}

fn build_document() -> Value {
    let mut settings = SchemaSettings::draft2020_12();
    settings.definitions_path = "/components/schemas".into();
    let mut generator = settings.into_generator();
    let mut paths = json!({});
    for route in list_routes() {
        let method = route.method.as_str().to_lowercase();
        paths[route.path][method] = describe_operation(&route, &mut generator);
    }
    let error_schema = generator.subschema_for::<ErrorBody>();
    let mut document = json!({
        "openapi": "3.1.0",
        "info": {"title": "clonesafe", "version": env!("CARGO_PKG_VERSION")},
        "security": [{"bearer": []}, {"sigv4": []}],
        "paths": paths,
        "components": {
            "schemas": generator.take_definitions(true),
            "responses": {"Error": {
                "description": "An error, whose type is in the header x-amzn-ErrorType.",
                "content": {JSON: {"schema": error_schema}},
            }},
            "securitySchemes": {
                "bearer": {"type": "http", "scheme": "bearer"},
                "sigv4": {
                    "type": "apiKey",
                    "in": "header",
                    "name": "Authorization",
                    "description": "AWS Signature Version 4 for the service `lambda`, in any region.",
                },
            },
        },
    });
    document.sort_all_objects();
    document
}

fn describe_operation(route: &Route, generator: &mut SchemaGenerator) -> Value {
    let (scope, subject) = match route.access {
        Access::Public | Access::Authenticated => (None, ""),
        Access::Function(scope) => (Some(scope), "function"),
        Access::AnyFunction(scope) => (Some(scope), "any-function"),
        Access::Cluster(scope) => (Some(scope), "cluster"),
    };
    let mut operation = json!({
        "operationId": route.operation_id,
        "parameters": list_parameters(route, generator),
        "responses": {"default": {"$ref": "#/components/responses/Error"}},
        "x-logged": !matches!(route.logging, Logging::Off),
    });
    if let Some(scope) = scope {
        operation["x-access"] = json!({"scope": scope, "subject": subject});
    }
    if route.access == Access::Public {
        operation["security"] = json!([]);
    }
    if let Some(content) = &route.request {
        let is_required = content.create_schema.is_some();
        operation["requestBody"] =
            json!({"required": is_required, "content": describe_content(content, generator)});
    }
    if let Some(content) = &route.response {
        operation["responses"]["200"] =
            json!({"description": "Success.", "content": describe_content(content, generator)});
    }
    if let Some(status) = route.empty_status {
        operation["responses"][status.as_str()] = json!({"description": "Success."});
    }
    operation
}

fn describe_content(content: &Content, generator: &mut SchemaGenerator) -> Value {
    // OpenAPI 3.1 has no field for the schema of a line.
    let field = if content.media_type == JSON_LINES {
        "x-itemSchema"
    } else {
        "schema"
    };
    let schema = content.create_schema.map(|create| create(generator));
    json!({content.media_type: {field: schema.unwrap_or_default()}})
}

fn list_parameters(route: &Route, generator: &mut SchemaGenerator) -> Vec<Value> {
    let describe = |name: &str, location: &str, is_required: bool, schema: &Value| json!({"name": name, "in": location, "required": is_required, "schema": schema});
    let string = json!({"type": "string"});
    let path_names = route.path.split(['{', '}']).skip(1).step_by(2);
    let mut parameters =
        Vec::from_iter(path_names.map(|name| describe(name, "path", true, &string)));
    parameters.extend(
        route
            .header_names
            .iter()
            .map(|name| describe(name, "header", false, &string)),
    );
    if let Some(create_schema) = route.create_query_schema {
        let query = create_schema(generator).to_value();
        for (name, schema) in query["properties"].as_object().into_iter().flatten() {
            let is_required = query["required"]
                .as_array()
                .is_some_and(|names| names.contains(&json!(name)));
            let mut schema = schema.clone();
            // An optional parameter is absent, never null.
            if let Some(types) = schema["type"].as_array() {
                schema["type"] = types[0].clone();
            }
            parameters.push(describe(name, "query", is_required, &schema));
        }
    }
    parameters
}

#[cfg(test)]
mod tests {
    use std::{env, fs};

    #[test]
    fn committed_openapi_document_is_current() {
        let path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../docs/reference/openapi.json"
        );
        let expected = format!("{:#}\n", super::build_document());
        if env::var_os("UPDATE_OPENAPI").is_some() {
            fs::write(path, &expected).unwrap();
        }
        let is_current = fs::read_to_string(path).unwrap() == expected;
        assert!(
            is_current,
            "docs/reference/openapi.json is outdated; run this test with UPDATE_OPENAPI=1"
        );
    }
}
