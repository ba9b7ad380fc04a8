package com.amazonaws.services.lambda.runtime;

/** Stands for a part of {@code aws-lambda-java-core}, which Debian lacks. */
public interface Context {
    interface Logger {
        void log(String message);
    }

    String getAwsRequestId();

    String getFunctionName();

    int getRemainingTimeInMillis();

    Logger getLogger();
}
