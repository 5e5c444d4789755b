"""A Flower app that trains one digit classifier by federated averaging."""
