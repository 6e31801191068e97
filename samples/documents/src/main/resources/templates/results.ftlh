<#import "layout.ftlh" as layout>
<@layout.page title=query>
  <p>${results.total} ${(results.total == 1)?then("document", "documents")}</p>
  <#list results.hits as hit>
    <h2><a href="/read/${hit.id?url}">${hit.title?capitalize}</a> ${hit.score?string["0.000"]}</h2>
    <#if hit.excerpt?has_content><p>${hit.excerpt?no_esc}</p></#if>
  <#else>
    <p>Nothing matches <q>${query}</q>.</p>
  </#list>
</@layout.page>
