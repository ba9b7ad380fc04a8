//! The options with which functions see a cluster as AWS Lambda.

use clonesafe_protocol::lambda::{DEFAULT_REGION, parse_region};

#[derive(Clone, clap::Args)]
pub struct LambdaOptions {
    /// AWS_REGION and the ARN's region in the functions that are deployed from now on
    #[arg(long, default_value = DEFAULT_REGION, value_parser = parse_region)]
    pub region: String,
}
