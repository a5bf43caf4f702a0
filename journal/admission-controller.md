# One admission controller

The measurements of [the planned controller](data-plane.md#admission) follow.
