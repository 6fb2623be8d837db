//! Describing, in the OpenAPI document, a body that is read as each of several types.

macro_rules! all_of {
    ($name:ident: $($part:ty),+) => {
        pub(crate) struct $name;

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                let parts = utoipa::openapi::AllOfBuilder::new()$(.item(<$part>::schema()))+;
                utoipa::openapi::Schema::AllOf(parts.build()).into()
            }
        }

        impl utoipa::ToSchema for $name {
            fn schemas(
                schemas: &mut Vec<(String, utoipa::openapi::RefOr<utoipa::openapi::Schema>)>,
            ) {
                $(<$part>::schemas(schemas);)+
            }
        }
    };
}

pub(crate) use all_of;
