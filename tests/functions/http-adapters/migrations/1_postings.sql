CREATE TABLE postings (amount_minor integer NOT NULL);
