# Encoder effort follows the audience
