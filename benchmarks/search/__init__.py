"""A virtual-time benchmark of the production search and of its peers."""
