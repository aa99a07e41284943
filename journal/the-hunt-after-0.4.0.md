# The hunt after 0.4.0, and what its fixes cost

TBD
