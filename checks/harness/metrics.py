"""What a serving replica tells Prometheus."""

import http.client
from contextlib import closing

from checks.harness.replica import PATIENCE, Replica


def metrics(replica: Replica) -> dict[str, float]:
    """By name with its labels, and without `larch_`."""
    assert replica.http_port, f"{replica.name} is not serving"
    with closing(http.client.HTTPConnection("127.0.0.1", replica.http_port, timeout=PATIENCE)) as connection:
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {replica.token}"})
        response = connection.getresponse()
        assert response.status == 200, f"{replica.name}'s metrics: {response.status}"
        lines = response.read().decode().splitlines()
    samples = (line.removeprefix("larch_").rsplit(" ", 1) for line in lines if line.startswith("larch_"))
    return {name: float(value) for name, value in samples}


def total(replica: Replica, name: str) -> float:
    """Over all of a metric's labels."""
    return sum(value for sample, value in metrics(replica).items() if sample.partition("{")[0] == name)
