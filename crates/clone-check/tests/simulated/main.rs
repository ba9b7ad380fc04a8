//! Runs the check on simulated deploys. Every simulation is seeded.

mod counters;
mod false_alarms;
mod frozen_values;
mod rules;
mod simulation;
