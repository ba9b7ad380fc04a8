//! Members in a preferred zone.

use super::*;

fn find_primary(simulation: &Simulation) -> Option<usize> {
    (simulation.members.iter()).position(|member| member.is_primary)
}

#[test]
fn primary_returns_to_the_preferred_zone_after_any_faults_and_stays() {
    for seed in 0..SEED_COUNT / 5 {
        let mut simulation = Simulation::new(seed, SAFEGUARDS, true);
        simulation.preferred_index = Some(2);
        simulation.run_with_faults();
        let has_returned = (0..20_000).any(|_| {
            simulation.run_round(true);
            let statuses = simulation
                .members
                .iter()
                .map(|member| member.elector.get_status());
            statuses.clone().all(Status::is_working) && find_primary(&simulation) == Some(2)
        });
        assert!(
            has_returned && simulation.run_without_faults(),
            "no return with seed {seed}"
        );
        let term = simulation.members[2].elector.get_status().term;
        (0..300).for_each(|_| simulation.run_round(true));
        assert_eq!(
            simulation.members[2].elector.get_status().term,
            term,
            "seed {seed}"
        );
        assert!(
            !simulation.has_lost_commit,
            "lost a commit with seed {seed}"
        );
    }
}

#[test]
fn preferred_member_that_fails_as_the_primary_gets_ever_fewer_handovers() {
    let mut simulation = Simulation::new(0, SAFEGUARDS, true);
    assert!(simulation.run_without_faults());
    simulation.preferred_index = Some(2);
    let mut handover_count = 0;
    // The delays of 10, 20, 40, 80 and 160 s fit into these ten minutes.
    for _ in 0..6000 {
        simulation.run_round(false);
        if simulation.members[2].is_primary {
            assert!(simulation.run_without_faults());
            simulation.members[2].restart_server();
            handover_count += 1;
        }
    }
    assert_eq!(handover_count, 5);
}
