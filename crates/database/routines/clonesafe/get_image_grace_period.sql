-- How long a deploy has from an upload to its pin, and from its pin to the catalog.
CREATE OR REPLACE FUNCTION clonesafe.get_image_grace_period() RETURNS interval LANGUAGE sql IMMUTABLE
RETURN interval '2 hours';
