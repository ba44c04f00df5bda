"""Random stories of survey crews on real replicas, judged by the ground and by what the users did."""
