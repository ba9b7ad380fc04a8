//! Faults that remove a protection from a procedure. The schema itself has no switch for them.

use std::time::Duration;

use crate::{Database, DatabaseError, parameters};

const MUTATION_TIMEOUT: Duration = Duration::from_secs(60);

/// A text replacement in a procedure's source, applied when `fault_name` is injected.
pub struct Mutation {
    pub fault_name: &'static str,
    pub original: &'static str,
    pub replacement: &'static str,
}

impl Database {
    /// Returns the qualified name to call for `procedure_name`. If one of `mutations` is injected,
    /// that is a mutated copy which only this process uses.
    pub async fn resolve_procedure(
        &self,
        procedure_name: &str,
        mutations: &[Mutation],
    ) -> Result<String, DatabaseError> {
        self.resolve_call_chain(&[(procedure_name, mutations)])
            .await
    }

    /// Like [`Self::resolve_procedure`] for the first of `routines`, each of which calls the next.
    pub async fn resolve_call_chain(
        &self,
        routines: &[(&str, &[Mutation])],
    ) -> Result<String, DatabaseError> {
        let (mut callee_name, mut resolved_name) = (String::new(), String::new());
        for (routine_name, mutations) in routines.iter().rev() {
            let original_name = format!("clonesafe.{routine_name}");
            let mut replacements = Vec::new();
            for mutation in *mutations {
                if clonesafe_faults::is_injected(mutation.fault_name) {
                    replacements.push((mutation.original, mutation.replacement));
                }
            }
            if callee_name != resolved_name {
                replacements.push((&callee_name, &resolved_name));
            }
            resolved_name = match replacements.is_empty() {
                true => original_name.clone(),
                false => self.copy_routine(&original_name, &replacements).await?,
            };
            callee_name = original_name;
        }
        Ok(resolved_name)
    }

    async fn copy_routine(
        &self,
        original_name: &str,
        replacements: &[(&str, &str)],
    ) -> Result<String, DatabaseError> {
        let sql = "SELECT pg_get_functiondef($1::text::regproc)";
        let parameters = parameters![original_name.to_owned()];
        let mut source: String =
            self.query_rows(sql, parameters, MUTATION_TIMEOUT).await?[0].get(0);
        for (original, replacement) in replacements {
            assert!(
                source.contains(original),
                "{original_name} no longer contains {original}"
            );
            source = source.replace(original, replacement);
        }
        let mutated_name = format!("{original_name}_{}", fastrand::u32(..));
        let source = source.replacen(original_name, &mutated_name, 1);
        self.query_rows(&source, parameters![], MUTATION_TIMEOUT)
            .await?;
        Ok(mutated_name)
    }
}
