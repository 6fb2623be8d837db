//! Draft trees, verification, the pass planner, trust and peer assignment.
